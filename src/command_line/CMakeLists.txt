add_library(ecvol_command_line INTERFACE)
target_link_libraries(ecvol_command_line INTERFACE ecvol_base CLI11::CLI11)
