#!/usr/bin/env bash
# The static checks: shellcheck, the formatter, Error Prone and NullAway. `./hearthcast test` runs this beside the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

shellcheck hearthcast .ci/run scripts/*.sh tools/devices/*.sh packaging/bin/hearthcast
# Classes from an earlier run must not pass for checked.
rm -rf ./*/target/lint
exec mvn -B -ntp -Dstyle.color=never -T 2 -Plint -Dbuild.folder=target/lint spotless:check test-compile
