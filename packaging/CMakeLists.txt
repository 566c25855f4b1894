# What is installed beside the programs, and the Debian packages ecvol and ecvol-agent.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

# Installs the standard output of a command as `destination`/`name`. The command runs at installation, so that a build
# of only the programs is enough for cpack.
function(ecvol_install_output destination name)
  list(JOIN ARGN "\" \"" command)
  set(path ${CMAKE_CURRENT_BINARY_DIR}/${name})
  install(CODE "execute_process(COMMAND \"${command}\" OUTPUT_FILE \"${path}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${path} DESTINATION ${destination})
endfunction()

foreach(program ecvol ecvold ecvol-disk ecvol-diskd ecvol-bench)
  ecvol_install_output(${CMAKE_INSTALL_MANDIR}/man1 ${program}.1.gz ${Python3_EXECUTABLE}
                       ${CMAKE_CURRENT_SOURCE_DIR}/generate_man_page.py $<TARGET_FILE:${program}>)
endforeach()
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ecvol.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 RENAME ecvol-local.1.gz)
ecvol_install_output(${CMAKE_INSTALL_DATADIR}/bash-completion/completions ecvol $<TARGET_FILE:ecvol> completion bash)

install(FILES diskd.toml ecvold.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/ecvol)
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/ecvol/prometheus)
install(DIRECTORY grafana DESTINATION ${CMAKE_INSTALL_DATADIR}/ecvol)
install(DIRECTORY DESTINATION /etc/ecvol)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
# The pages link to each other and to the examples by their paths in the source tree.
install(CODE "execute_process(COMMAND \"${Python3_EXECUTABLE}\" \"${CMAKE_CURRENT_SOURCE_DIR}/copy_documents.py\"
              \"${PROJECT_SOURCE_DIR}\" \"${CMAKE_CURRENT_BINARY_DIR}/documents\" COMMAND_ERROR_IS_FATAL ANY)")
install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/documents/ DESTINATION ${CMAKE_INSTALL_DOCDIR})
file(CREATE_LINK ../../ecvol ${CMAKE_CURRENT_BINARY_DIR}/packaging SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/packaging DESTINATION ${CMAKE_INSTALL_DOCDIR})

block()
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME agent)
  ecvol_install_output(${CMAKE_INSTALL_MANDIR}/man1 ecvol-agent.1.gz ${Python3_EXECUTABLE}
                       ${CMAKE_CURRENT_SOURCE_DIR}/generate_man_page.py $<TARGET_FILE:ecvol-agent>)
  install(FILES agent/agent.toml DESTINATION /etc/ecvol)
  install(FILES agent/apparmor DESTINATION /etc/apparmor.d/abstractions RENAME ecvol-agent)
  install(PROGRAMS agent/libvirt-hook DESTINATION /etc/libvirt/hooks/qemu.d RENAME ecvol)
  install(FILES agent/sysusers.conf DESTINATION lib/sysusers.d RENAME ecvol-agent.conf)
  install(FILES agent/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME ecvol-agent.conf)
  install(DIRECTORY agent/systemd/ DESTINATION lib/systemd/system)
endblock()

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PACKAGE_CONTACT "ecvol developers <ecvol@example.org>")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME ecvol)
set(CPACK_DEBIAN_UNSPECIFIED_DESCRIPTION
    "Serves volumes over NBD from a Reed-Solomon array of local or remote disks,\nand rebuilds a lost disk while the volumes stay in use.")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SUGGESTS "ecvol-agent, libnbd-bin, qemu-utils")
file(GLOB CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_AGENT_DESCRIPTION
    "The host agent, which connects the guests of a VM host to their volumes,\nand hides the failover of controllers from them.")
set(CPACK_DEBIAN_AGENT_PACKAGE_DEPENDS systemd)
set(CPACK_DEBIAN_AGENT_PACKAGE_SUGGESTS "libvirt-clients, libvirt-daemon-system")
file(GLOB CPACK_DEBIAN_AGENT_PACKAGE_CONTROL_EXTRA agent/debian/*)
include(CPack)
