ecvol_add_test(cluster ecvol_cluster)
