"""Builds Java and Go programs as a user would, against this build or against installed packages."""

import shutil
from pathlib import Path

from tests.interfaces.support import BUILD, ENVIRONMENT, ROOT, run

# It may have to install Go, and compile its standard library.
GO_TIMEOUT_S = 1800
UNINSTALLED = ENVIRONMENT | {
    "PKG_CONFIG_PATH": str(BUILD),
    "CGO_CPPFLAGS": f"-I{ROOT}/include",
    "CGO_LDFLAGS": f"-L{BUILD} -Wl,-rpath,{BUILD}",
}


def go(folder: Path, *arguments: object, env: dict[str, str] = UNINSTALLED) -> str:
    return run(ROOT / "scripts/with-go.sh", "go", *arguments, cwd=folder, env=env, timeout=GO_TIMEOUT_S)


def build_go(
    source: Path, folder: Path, module: Path = ROOT / "go", env: dict[str, str] = UNINSTALLED
) -> list[object]:
    """The command that runs the program."""
    (folder := folder / "go").mkdir()
    shutil.copy(source, folder)
    go(folder, "mod", "init", "program", env=env)
    go(folder, "mod", "edit", "-require=sheaf@v0.0.0", f"-replace=sheaf={module}", env=env)
    go(folder, "build", env=env)
    return [folder / "program"]


def build_java(source: Path, folder: Path, jar: Path = BUILD / "java/sheaf.jar") -> list[object]:
    """The command that runs the program."""
    run("javac", "-Xlint:all", "-Werror", "-cp", jar, "-d", folder, source)
    return ["java", f"-XX:ErrorFile={folder}/crash.log", "-cp", f"{jar}:{folder}", source.stem]
