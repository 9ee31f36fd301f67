# The image that `make image` builds, for hosts that are not Debian 12:
#   podman build -t sheaf .        or        docker build -t sheaf -f Containerfile .
ARG DEBIAN=docker.io/library/debian:12
FROM $DEBIAN AS build
WORKDIR /sheaf
COPY scripts/install-packages.sh scripts/
RUN scripts/install-packages.sh build image
COPY . .
RUN make image-tree

FROM scratch
COPY --from=build /sheaf/build/image /
USER 65532:65532
ENV PATH=/usr/bin
ENTRYPOINT ["sheaf"]
