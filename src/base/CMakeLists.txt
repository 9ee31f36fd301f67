sheaf_library(base DEPS Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(checksum_avx512.cc PROPERTIES COMPILE_OPTIONS
    "-mavx512f;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-uninitialized>")
  # One TLS descriptor makes the loader put all of a library's thread-local data beside each thread's stack, if
  # that has room, and then no thread allocates for it. Other files go without, since before glibc 2.40 a
  # descriptor that does allocate can spoil vector registers.
  set_source_files_properties(start_thread.cc PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-mtls-dialect=gnu2>)
endif()
