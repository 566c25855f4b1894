ecvol_add_test(fleet ecvol_cli)
