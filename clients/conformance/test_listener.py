"""Who can connect to a gateway."""

import subprocess

import pytest
from processes import PUFFIN, TIMEOUT_SECONDS, Gateway, find_free_address, run_puffin, wait_until

import puffinwal


def test_unix_socket_is_removed_at_exit(cluster, tmp_path_factory, log_name):
    path = tmp_path_factory.mktemp("unix") / "socket"
    with Gateway(cluster, f"unix:{path}") as gateway, puffinwal.Client(gateway.address) as client:
        writer = client.open_writer(log_name)
        assert writer.append_record(b"first") == 0
        gateway.process.terminate()
        assert isinstance(writer.termination.result(TIMEOUT_SECONDS), puffinwal.UnavailableError)
        gateway.process.wait(TIMEOUT_SECONDS)
    assert not path.exists()


def test_mutual_tls_admits_only_listed_callers(cluster, tmp_path, log_name):
    def issue_certificate(authority, principal, *flags):
        run_puffin("certificate", "issue", "--directory", tmp_path / authority, "--principal", principal, *flags)
        return tmp_path / authority / f"{principal}.pem"

    def open_writer(certificate):
        tls_files = certificate and puffinwal.TlsFiles(certificate, certificate, authority_file)
        with puffinwal.Client(gateway.address, tls_files=tls_files) as client:
            return client.open_writer(log_name)

    def is_admitted(certificate):
        try:
            return bool(open_writer(certificate))
        except puffinwal.UnavailableError:
            return False

    server_file = issue_certificate("trusted", "gateway", "--host", "127.0.0.1")
    authority_file = tmp_path / "trusted/ca.crt"
    flags = ["--listen-certificate", server_file, "--listen-key", server_file, "--listen-ca", authority_file]
    with Gateway(cluster, find_free_address(), *flags, "--allow-caller", "fraud") as gateway:
        with pytest.raises(puffinwal.RequestRefusedError, match="principal=unlisted"):
            open_writer(issue_certificate("trusted", "unlisted"))
        for certificate, hint in [(issue_certificate("untrusted", "fraud"), "--listen-ca"), (None, "UNAVAILABLE")]:
            with pytest.raises(puffinwal.UnavailableError, match=hint):
                open_writer(certificate)
        assert open_writer(issue_certificate("trusted", "fraud")).epoch == 1

        # The gateway follows a change of its certificate and of its authority.
        renewed_file = issue_certificate("renewed", "gateway", "--host", "127.0.0.1")
        renewed_file.replace(server_file)
        authority_file.write_bytes((tmp_path / "renewed/ca.crt").read_bytes())
        certificate = issue_certificate("renewed", "fraud")
        wait_until(lambda: is_admitted(certificate))
        assert not is_admitted(tmp_path / "trusted/fraud.pem")

    command = [PUFFIN, "gateway", "start", "--endpoints", cluster.endpoints, "--listen", gateway.address, *flags]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, "--allow-caller is required" in result.stderr) == (2, True)
