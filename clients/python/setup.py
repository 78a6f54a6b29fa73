"""Generates the message classes from gateway.proto when the package is built."""

import subprocess
import sys

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithMessages(build_py):
    def run(self) -> None:
        super().run()
        output_directory = "src" if self.editable_mode else self.build_lib
        options = ["--proto_path=src", f"--python_out={output_directory}", f"--pyi_out={output_directory}"]
        subprocess.run([sys.executable, "-m", "grpc_tools.protoc", *options, "puffinwal/gateway.proto"], check=True)


setup(cmdclass={"build_py": BuildWithMessages})
