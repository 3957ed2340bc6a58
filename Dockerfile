FROM rust:1-trixie AS build
RUN apt-get update && apt-get install -y --no-install-recommends libclang-dev
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p weir

FROM debian:trixie-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/* \
    && useradd --uid 5455 --user-group --create-home --home-dir /var/lib/weir weir
COPY --from=build /src/target/release/weir /usr/local/bin/
USER 5455
WORKDIR /var/lib/weir
# SQL, other nodes, HTTP.
EXPOSE 5455 5456 5457
ENTRYPOINT ["weir"]
