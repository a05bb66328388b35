// An OpenID provider for test_users.py. Its sign-in page takes any e-mail address, with any password.
import Provider from "oidc-provider";

const [port, proxy] = process.argv.slice(2);
new Provider(`http://127.0.0.1:${port}`, {
  clients: [
    {
      client_id: "coref",
      client_secret: "secret",
      redirect_uris: [`${proxy}/oidc`],
      post_logout_redirect_uris: [`${proxy}/`],
    },
  ],
  claims: { email: ["email"] },
  findAccount: (context, email) => ({ accountId: email, claims: () => ({ sub: email, email }) }),
}).listen(port, "127.0.0.1");
