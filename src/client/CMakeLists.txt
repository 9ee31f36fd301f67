sheaf_library(client DEPS sheaf_engine EXCLUDE reserve_hooks.cc)

# For each shared object that a host loads. It is never unloaded, since a resolver's thread may outlive its client.
add_library(sheaf_guest OBJECT reserve_hooks.cc)
target_link_libraries(sheaf_guest PRIVATE sheaf_base)
target_link_options(sheaf_guest INTERFACE LINKER:-z,nodelete)
foreach(symbol _Znwm _ZnwmSt11align_val_t _ZdlPv _ZdlPvm _ZdlPvSt11align_val_t _ZdlPvmSt11align_val_t)
  target_link_options(sheaf_guest INTERFACE LINKER:--wrap=${symbol})
endforeach()
