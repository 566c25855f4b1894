ecvol_add_test(rebuild ecvol_rebuild)
