ecvol_add_test(cli ecvol_cli)
