"""Who can connect to a gateway."""

import socket
import ssl
import subprocess
from contextlib import suppress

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


def issue_caller_files(directory):
    for flags in [["gateway", "--host", "127.0.0.1"], ["fraud"]]:
        run_puffin("certificate", "issue", "--directory", directory, "--principal", *flags)
    return directory / "fraud.pem"


def connect_with_tls(address, context, session=None):
    host, port = address.split(":")
    return context.wrap_socket(socket.create_connection((host, port), TIMEOUT_SECONDS), session=session)


def create_tls_context(certificate, authority_file):
    context = ssl.create_default_context(cafile=authority_file)
    context.check_hostname = False
    context.load_cert_chain(certificate)
    context.set_alpn_protocols(["h2"])
    return context


def call_health(connection):
    """Returns what the gateway answers to a call of its health service, up to the call's end."""

    def encode_frame(kind, flags, stream_id, payload):
        return len(payload).to_bytes(3) + bytes([kind, flags]) + stream_id.to_bytes(4) + payload

    headers = {
        ":method": "POST",
        ":scheme": "https",
        ":path": "/grpc.health.v1.Health/Check",
        ":authority": "gateway",
        "content-type": "application/grpc",
        "te": "trailers",
    }
    block = b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items())
    frames = encode_frame(4, 0, 0, b"") + encode_frame(1, 4, 1, block) + encode_frame(0, 1, 1, bytes(5))
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frames)
    response = b""
    with suppress(ssl.SSLError, ConnectionError), connection.makefile("rb") as reader:
        while header := reader.read(9):
            payload = reader.read(int.from_bytes(header[:3]))
            if header[3] == 0:
                response += payload
            if header[3] == 1 and header[4] & 1:
                break
    return response


def test_removed_authority_ends_connections_and_sessions_and_renewed_files_are_used(cluster, tmp_path, log_name):
    old_file, new_file = issue_caller_files(tmp_path / "old"), issue_caller_files(tmp_path / "new")
    server_file, server_authority = tmp_path / "new/gateway.pem", tmp_path / "new/ca.crt"
    trusted_file, renewed_file = tmp_path / "trusted.crt", tmp_path / "renewed.pem"
    trusted_file.write_bytes(server_authority.read_bytes() + (tmp_path / "old/ca.crt").read_bytes())
    renewed_file.write_bytes(old_file.read_bytes())
    flags = ["--listen-certificate", server_file, "--listen-key", server_file, "--listen-ca", trusted_file]
    tls_files = puffinwal.TlsFiles(renewed_file, renewed_file, server_authority)
    with (
        Gateway(cluster, find_free_address(), *flags, "--allow-caller", "fraud") as gateway,
        puffinwal.Client(gateway.address, tls_files=tls_files) as client,
    ):
        context = create_tls_context(old_file, server_authority)
        for _ in range(30):  # Some of the calls arrive together with the end of their handshake.
            with connect_with_tls(gateway.address, context) as connection:
                assert call_health(connection)
                session = connection.session
        old_writer = client.open_writer(log_name + "-old")
        renewed_file.write_bytes(new_file.read_bytes()[:-200])
        assert client.open_writer(log_name + "-incomplete").append_record(b"first") == 0
        renewed_file.write_bytes(new_file.read_bytes())
        new_writer = client.open_writer(log_name + "-new")

        trusted_file.write_bytes(server_authority.read_bytes())

        assert "no longer trusted" in str(old_writer.termination.result(TIMEOUT_SECONDS))
        assert new_writer.append_record(b"first") == 0
        with connect_with_tls(gateway.address, context, session) as connection:
            assert not call_health(connection)

        context = create_tls_context(new_file, server_authority)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises((ssl.SSLError, ConnectionError)):
            connect_with_tls(gateway.address, context)


def test_debug_log_has_no_payload(cluster, log_name, monkeypatch):
    payload = b"card=4929731605824470"
    monkeypatch.setenv("PUFFIN_JAVA_OPTS", "-Dorg.slf4j.simpleLogger.defaultLogLevel=debug")
    with Gateway(cluster, find_free_address()) as gateway, puffinwal.Client(gateway.address) as client:
        client.open_writer(log_name).append_record(payload)
        assert next(client.open_reader(log_name).replay_records(0))[0].payload == payload
    assert " DEBUG " in gateway.read_log()
    assert payload.hex() not in gateway.read_log().lower()


def test_renewals_leave_no_unused_call(cluster, tmp_path, log_name):
    caller_file, server_file = issue_caller_files(tmp_path), tmp_path / "gateway.pem"
    flags = ["--listen-certificate", server_file, "--listen-key", server_file, "--listen-ca", tmp_path / "ca.crt"]
    tls_files = puffinwal.TlsFiles(caller_file, caller_file, tmp_path / "ca.crt")

    def append_record():
        with suppress(puffinwal.QueueFullError), client.open_writer(log_name) as writer:
            return writer.append_record(b"record") + 1

    with (
        Gateway(cluster, find_free_address(), *flags, "--allow-caller", "fraud", "--max-streams=2") as gateway,
        puffinwal.Client(gateway.address, tls_files=tls_files) as client,
    ):
        for record_count in range(1, 6):
            caller_file.write_bytes(caller_file.read_bytes() + b"\n")
            assert wait_until(append_record) == record_count
