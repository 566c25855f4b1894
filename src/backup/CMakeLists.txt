ecvol_add_library(backup ecvol_admin ecvol_nbd)
