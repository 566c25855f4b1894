ecvol_add_test(layout ecvol_layout)
