ecvol_add_test(io ecvol_io)
