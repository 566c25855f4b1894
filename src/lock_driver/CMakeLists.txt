# libvirtd loads it, so it links none of this project's libraries and no sanitizer.
add_library(ecvol_lock_driver MODULE lock_driver.cc)
set_target_properties(ecvol_lock_driver PROPERTIES PREFIX "" OUTPUT_NAME ecvol
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lock-driver)
target_compile_options(ecvol_lock_driver PRIVATE -fno-sanitize=all)
target_link_options(ecvol_lock_driver PRIVATE -fno-sanitize=all)
install(TARGETS ecvol_lock_driver DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/libvirt/lock-driver COMPONENT agent)
