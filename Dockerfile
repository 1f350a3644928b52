# Its commands have been run outside a container. The image has never been built: see docs/operate/deploying.md.
FROM eclipse-temurin:25-jdk AS build
WORKDIR /src
COPY . .
RUN mkdir /release && tar -xzf "$(./lanternfish package --out /tmp)" -C /release --strip-components=1

FROM eclipse-temurin:25-jre
COPY --from=build /release /opt/lanternfish
RUN install -d -o 10001 -g 10001 /var/lib/lanternfish
USER 10001:10001
EXPOSE 5439 7000 7001
ENTRYPOINT ["/opt/lanternfish/bin/lanternfish"]
CMD ["--help"]
