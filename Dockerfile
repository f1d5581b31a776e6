FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
RUN cargo build --locked --release --no-default-features && mkdir /cache

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/lantern /usr/local/bin/lantern
COPY --from=build --chown=65532:65532 /cache /var/cache/lantern
USER 65532:65532
ENV LANTERN_LISTEN=0.0.0.0:7700 LANTERN_CACHE_DIR=/var/cache/lantern
EXPOSE 7700
ENTRYPOINT ["/usr/local/bin/lantern"]
CMD ["serve"]
