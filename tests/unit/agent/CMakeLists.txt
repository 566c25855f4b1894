ecvol_add_test(agent ecvol_agent)
