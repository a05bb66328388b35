"""A small S3 server on loopback, held in memory, for the cases about S3. It checks no signature.

`store.hook(request)` sees each request first. If it returns true, it has answered the request itself.
"""

import contextlib
import hashlib
import os
import re
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

import harness


def tag_of(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        """If `cut_after` is a number, the connection is closed after so many bytes of the body."""
        body = body.encode() if isinstance(body, str) else body
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            for name, value in (headers | {"Content_Length": len(body)}).items():
                self.send_header(name.replace("_", "-"), str(value))
            self.end_headers()
            self.wfile.write(body[: self.cut_after])
            if self.cut_after is not None:
                self.close_connection = True
                self.connection.shutdown(socket.SHUT_WR)

    def refuse(self, status, code):
        self.answer(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")
        return True

    def body(self):
        if self.read is None:
            self.read = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        return self.read

    def serve(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path[1:].partition("/")[2])
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        self.listed = self.query.get("prefix", "") if "list-type" in self.query else None
        self.cut_after = self.read = None
        self.server.requests.append((self.command, self.key, self.query))
        if self.server.hook(self):
            self.close_connection = True
        elif len(self.body()) < int(self.headers.get("Content-Length", 0)):
            self.close_connection = True
        else:
            getattr(self, self.command.lower())(self.server.objects)

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def get(self, objects):
        if self.listed is not None:
            return self.list(dict(objects))
        if (body := objects.get(self.key)) is None:
            return self.refuse(404, "NoSuchKey")
        if self.headers.get("If-Match", tag_of(body)) != tag_of(body):
            return self.refuse(412, "PreconditionFailed")
        if wanted := re.fullmatch(r"bytes=(\d+)-", self.headers.get("Range", "")):
            span = f"bytes {wanted[1]}-{len(body) - 1}/{len(body)}"
            return self.answer(206, body[int(wanted[1]) :], ETag=tag_of(body), Content_Range=span)
        self.answer(200, body, ETag=tag_of(body))

    def list(self, objects):
        after = bytes.fromhex(self.query.get("continuation-token", "")).decode()
        keys = sorted(key for key in objects if key.startswith(self.listed) and key > after)
        page = keys[: min(1000, int(self.query.get("max-keys", 1000)))]
        more = len(page) < len(keys)
        parts = [f"<KeyCount>{len(page)}</KeyCount><IsTruncated>{str(more).lower()}</IsTruncated>"]
        parts += [f"<NextContinuationToken>{page[-1].encode().hex()}</NextContinuationToken>"] if more else []
        for key in page:
            body = objects[key]
            parts.append(
                f"<Contents><Key>{escape(key)}</Key><ETag>{tag_of(body)}</ETag><Size>{len(body)}</Size></Contents>"
            )
        self.answer(200, f"<ListBucketResult>{''.join(parts)}</ListBucketResult>", Content_Type="application/xml")

    def put(self, objects):
        if "uploadId" in self.query:
            self.server.uploads[self.key][int(self.query["partNumber"])] = self.body()
        elif self.headers.get("If-None-Match") == "*" and self.key in objects:
            return self.refuse(412, "PreconditionFailed")
        else:
            objects[self.key] = self.body()
        self.answer(200, ETag=tag_of(self.body()))

    def post(self, objects):
        if "delete" in self.query:
            for key in re.findall("<Key>(.*?)</Key>", self.body().decode()):
                objects.pop(unescape(key), None)
            return self.answer(200, "<DeleteResult></DeleteResult>")
        if "uploads" in self.query:
            self.server.uploads[self.key] = {}
            return self.answer(
                200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
            )
        objects[self.key] = b"".join(part for _, part in sorted(self.server.uploads.pop(self.key).items()))
        self.answer(
            200,
            f"<CompleteMultipartUploadResult><ETag>{tag_of(objects[self.key])}</ETag></CompleteMultipartUploadResult>",
        )

    def delete(self, objects):
        (self.server.uploads if "uploadId" in self.query else objects).pop(self.key, None)
        self.answer(204)


@contextlib.contextmanager
def store(folder):
    """Commands that are started meanwhile use this server, with dummy credentials and no other settings of AWS."""
    before = dict(os.environ)
    with ThreadingHTTPServer(("127.0.0.1", harness.PORT + 90), Request) as server:
        server.objects, server.uploads, server.requests, server.hook = {}, {}, [], lambda request: False
        server.handle_error = lambda *_: None
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{server.server_port}",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
            AWS_CONFIG_FILE=str(folder / "aws-config"),
            AWS_SHARED_CREDENTIALS_FILE=str(folder / "aws-credentials"),
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
            os.environ.clear()
            os.environ.update(before)


def people(prefix, count):
    return [
        harness.person(f"{prefix}{n}", harness.person_name(), birth_date=harness.birth_date()) for n in range(count)
    ]


def command(service, *arguments, check=False):
    return harness.coref(*arguments, "--url", service.urls[0], token=service.token, check=check)


def said(done):
    return repr((done.stdout + done.stderr).strip()[-200:])
