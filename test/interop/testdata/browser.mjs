// Makes a browser with JsSIP work like the other softphones: it takes commands on standard input, prints what happens,
// and writes what it hears to heard.raw. Usage: node browser.mjs chromium|firefox-esr, beside a phone.json.
import { spawn } from 'node:child_process';
import { X509Certificate } from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import readline from 'node:readline';
import { buffer } from 'node:stream/consumers';

const settings = JSON.parse(fs.readFileSync('phone.json'));
const files = { '/': new URL('browser.html', import.meta.url), '/jssip.js': settings.JsSIP, '/phone.json': 'phone.json' };

const commands = [];
readline.createInterface(process.stdin).on('line', line => commands.push(line));

const server = http.createServer(async (request, response) => {
  if (request.url === '/commands') {
    response.end(JSON.stringify(commands.splice(0)));
  } else if (request.url === '/log') {
    console.log(new Date().toISOString(), String(await buffer(request)));
    response.end();
  } else if (request.url === '/heard') {
    fs.appendFileSync('heard.raw', await buffer(request));
    response.end();
  } else {
    response.setHeader('Content-Type', request.url === '/' ? 'text/html' : 'text/javascript');
    response.end(files[request.url] && fs.readFileSync(files[request.url]));
  }
});

const stdio = ['ignore', 'ignore', fs.openSync('browser.log', 'a')];
const options = {
  chromium: () => [
    '--headless', '--user-data-dir=profile', '--disable-gpu', '--disable-quic', '--no-first-run', '--disable-background-networking',
    '--disable-component-update', '--disable-sync', '--no-proxy-server', '--ignore-certificate-errors',
    '--autoplay-policy=no-user-gesture-required', ...(process.getuid() === 0 ? ['--no-sandbox'] : []),
  ],
  'firefox-esr': () => {
    const preferences = {
      'media.autoplay.default': 0, 'media.autoplay.block-webaudio': false, 'network.proxy.type': 0,
      'network.dns.disabled': true, 'network.captive-portal-service.enabled': false, 'network.connectivity-service.enabled': false,
    };
    const fingerprint = new X509Certificate(fs.readFileSync(settings.Certificate)).fingerprint256;
    // Firefox processes no audio without a device.
    const socket = `/proc/${process.pid}/cwd/pulse`; // The folder's own name is too long for a socket.
    spawn('pulseaudio', ['-n', '--log-level=error', '--exit-idle-time=-1', '--realtime=no', '--high-priority=no', '-L', 'module-null-sink', '-L', `module-native-protocol-unix socket=${socket}`], { stdio });
    process.env.PULSE_SERVER = `unix:${socket}`;
    fs.mkdirSync('profile');
    fs.writeFileSync('profile/user.js', Object.entries(preferences).map(([name, value]) => `user_pref("${name}", ${value});\n`).join(''));
    fs.writeFileSync('profile/cert_override.txt', settings.Servers.map(at => `${at}:\tOID.2.16.840.1.101.3.4.2.1\t${fingerprint}\t\n`).join(''));
    return ['--headless', '--no-remote', '--profile', 'profile'];
  },
};

server.listen(0, '127.0.0.1', () => {
  const program = process.argv[2];
  spawn(program, [...options[program](), `http://127.0.0.1:${server.address().port}/`], { stdio });
});
