# Checked with actionlint. It has never run on GitHub.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    # The tests install Debian's packages, so they run on Debian.
    runs-on: ubuntu-24.04
    container:
      image: debian:12
      options: --init --shm-size=1g
    timeout-minutes: 240
    steps:
      - name: Install what the checkout and the scripts need
        run: |
          apt-get update -qq
          apt-get install -y -qq bzip2 ca-certificates curl git libldap-2.5-0 procps unzip
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: {distribution: temurin, java-version: 25, cache: maven}
      - uses: mamba-org/setup-micromamba@v2
        with: {micromamba-binary-path: /usr/local/bin/micromamba, init-shell: none}
      - name: Test
        run: |
          # Java takes the home folder from the user database, and the tests look for their tools there.
          export HOME=/root
          git config --global --add safe.directory '*'
          .ci/run
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: logs
          path: |
            target/test-logs
            testing/acceptance/target/cluster-logs
