# shellcheck shell=bash disable=SC2154 # The caller sets home, lib and module.
# Sourced by the launchers in a checkout.
# Rebuilds $lib, the jars of $module, if a source file is newer than it.

is_build_stale() {
  [[ ! -f $lib/.timestamp ]] || [[ -n $(find "$home/pom.xml" "$home"/puffin-* \
    \( -name target -o -path '*/src/test' \) -prune -o \
    \( -name pom.xml -o -path '*/src/main/*' \) -newer "$lib/.timestamp" -print -quit) ]]
}

# The jars are copies, so a later Maven build never rewrites a jar that a running node has open.
build_jars() {
  local staging=$lib.staging jars
  echo "Building Puffin WAL..." >&2
  # The jar of another version would be copied too.
  rm -rf "$staging" "$home/$module/target/$module"-*.jar
  mkdir "$staging"
  touch "$staging/.timestamp"
  if ! (cd "$home" && mvn --batch-mode --quiet -Dquick -Dmaven.test.skip -Pbookkeeper -pl "$module" -am package) \
    >"$home/build/maven.log" 2>&1 </dev/null; then
    cat "$home/build/maven.log" >&2
    echo "error: the build failed. It needs Maven 3.8 or later on PATH." >&2
    exit 1
  fi
  IFS=: read -ra jars <<<"$(<"$home/$module/target/classpath.txt")"
  cp "${jars[@]}" "$home/$module/target/$module"-*.jar "$staging"
  [[ $module != puffin-cli ]] || cp -r "$home/$module/target/native" "$staging"
  rm -rf "$lib"
  mv "$staging" "$lib"
}

if is_build_stale; then
  mkdir -p "$home/build"
  (
    flock 9
    if is_build_stale; then build_jars; fi
  ) 9>"$home/build/lock"
fi
