"""A real S3 server, SeaweedFS, on the loopback address. Nothing is asked of any other host."""

import contextlib
import json
import os

import pyarrow.fs
import pytest

from harness import free_port, serving, site_certificate, wait_until

BUCKET = "lake"
SECRET = "only-for-tests"
RIGHTS = {"owner": ["Admin", "Read", "List", "Write"], "guest": [f"Read:{BUCKET}/for-guest/*"]}
LISTENERS = [
    *(f"{part}.port{kind}" for part in ("master", "volume", "filer") for kind in ("", ".grpc")),
    *("s3.port", "s3.port.grpc", "s3.port.https"),
]


class ObjectStore:
    def __init__(self, ports, certificate):
        self.secure_url = f"https://127.0.0.1:{ports['s3.port.https']}"
        self.certificate = certificate
        self.files = pyarrow.fs.S3FileSystem(
            access_key="owner",
            secret_key=SECRET,
            region="us-east-1",
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            allow_bucket_creation=True,
            allow_delayed_open=True,
        )

    def put(self, key, content):
        """Gives the object's URL."""
        with self.files.open_output_stream(f"{BUCKET}/{key}", compression=None) as stream:
            stream.write(content.encode() if isinstance(content, str) else content)
        return f"s3://{BUCKET}/{key}"

    def is_ready(self):
        with contextlib.suppress(OSError):
            self.files.create_dir(BUCKET)
            return self.put("ready", "yes")


@contextlib.contextmanager
def object_store(folder):
    """Meanwhile the AWS_ variables of this process name the server and its owner."""
    users = [
        {"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET}], "actions": rights}
        for name, rights in RIGHTS.items()
    ]
    (folder / "users.json").write_text(json.dumps({"identities": users}))
    ports = {name: free_port() for name in LISTENERS}
    certificate, key = site_certificate(folder)
    options = ports | dict.fromkeys(["ip", "ip.bind", "s3.ip.bind"], "127.0.0.1")
    options |= {"master.telemetry": "false", "master.peers": "none", "s3.port.iceberg": 0}
    options |= {"dir": ".", "master.volumeSizeLimitMB": 64, "volume.max": 100}
    options |= {"volume.minFreeSpace": 0, "s3": "true", "s3.config": "users.json"}
    options |= {"s3.cert.file": certificate, "s3.key.file": key}
    options |= {"s3.localSocket": "s3.sock", "filer.localSocket": "filer.sock"}
    settings = {
        "AWS_ACCESS_KEY_ID": "owner",
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports['s3.port']}",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }
    command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
    with pytest.MonkeyPatch.context() as patch, (folder / "log").open("w") as log:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                patch.delenv(name)
        for name, value in settings.items():
            patch.setenv(name, value)
        with serving(ports["s3.port"], *command, cwd=folder, stdout=log, stderr=log):
            store = ObjectStore(ports, certificate)
            wait_until(store.is_ready)
            yield store
