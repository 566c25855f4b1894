ecvol_add_test(history ecvol_history)
