# Installs the tools that `generate`, `build` and the lints use, and enters this folder. Each sources it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
mkdir -p ../target/clients
out=$(realpath ../target/clients)
export PIP_DISABLE_PIP_VERSION_CHECK=1

[ -x "$out/tools/bin/pip" ] || python3 -m venv "$out/tools"
"$out/tools/bin/pip" install --quiet datamodel-code-generator==0.118.0 mypy==2.5.0
npm ci --prefix typescript --loglevel error --no-audit --no-fund --ignore-scripts >/dev/null
PATH=$out/tools/bin:$PWD/typescript/node_modules/.bin:$PATH:$out/../tools/bin
