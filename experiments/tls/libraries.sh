#!/bin/bash
# libraries.sh [ROUNDS], from the top of the tree. It unpacks the libraries under build/, and installs nothing.
set -e
out=$PWD/build/libraries
if [ ! -e "$out/bin/s2n" ]; then
  mkdir -p "$out/bin"
  (
    cd "$out"
    apt-get download android-libboringssl{,-dev} libwolfssl{35,-dev} libgnutls{30,28-dev}
    for package in *.deb; do dpkg -x "$package" .; done
    micromamba create -qy -p "$out/conda" -c conda-forge s2n=1.7.7 openssl=3.6.5
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key -out cert
  ) >"$out/log" 2>&1
  build() { # NAME INCLUDES LIBRARIES FLAG...
    g++ -std=c++20 -O2 -Isrc -I"$2" experiments/tls/libraries.cc -o "$out/bin/$1" -L"$3" -Wl,-rpath,"$3" "${@:4}"
  }
  debian=$out/usr/lib/x86_64-linux-gnu
  build none . . -DUSE_NONE
  build openssl-3.0 . . -lssl -lcrypto
  build openssl-3.0-wide . . -DUSE_WIDE_CIPHER src/net/wide_cipher.cc -lssl -lcrypto
  build openssl-3.6 "$out"/conda/{include,lib} -lssl -lcrypto
  build boringssl "$out/usr/include/android" "$debian/android" -lssl -lcrypto
  build wolfssl "$out/usr/include" "$debian" -DUSE_WOLFSSL -lwolfssl
  build gnutls "$out/usr/include" "$debian" -DUSE_GNUTLS -lgnutls
  build s2n "$out"/conda/{include,lib} -DUSE_S2N -ls2n -lcrypto
fi
echo "us a call: warm, with replies of 24 and 94 KB; then cold"
for _ in 1 2 3; do
  for program in "$out"/bin/*; do
    printf %-17s "${program##*/}"
    S2N_DONT_MLOCK=1 "$program" "$out/cert" "$out/key" "${1:-51}"
  done
done
