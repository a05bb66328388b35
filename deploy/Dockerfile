# An image of one release. Build it in the folder that the release's archive unpacks to:
#
#     docker build --file deploy/Dockerfile --tag coref:0.5.0 .
#
# It has never been built or run: docs/deploy.md says what is tested.
FROM eclipse-temurin:17-jre

RUN groupadd --gid 7700 coref \
    && useradd --uid 7700 --gid coref --no-create-home coref \
    && install --directory --owner coref --group coref --mode 700 /var/lib/coref

COPY lib /opt/coref/lib
COPY coref* LICENSE /opt/coref/

ENV PATH=/opt/coref:$PATH XDG_CACHE_HOME=/var/lib/coref/.cache
USER 7700:7700
WORKDIR /var/lib/coref
VOLUME /var/lib/coref
EXPOSE 7700
ENTRYPOINT ["coref"]
CMD ["--help"]
