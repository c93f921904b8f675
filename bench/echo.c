// Four echo servers take turns: epoll; epoll with sends on a ring; a ring alone; epoll without EPOLLOUT.
#define _GNU_SOURCE
#include <liburing.h>
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <signal.h>
#define N 1000
#define M 4
static long t(int c){struct timespec s;clock_gettime(c,&s);return s.tv_sec*1000000000L+s.tv_nsec;}
static void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
static void opt(int f){int o=1;setsockopt(f,6,TCP_NODELAY,&o,4);setsockopt(f,6,TCP_CONGESTION,"reno",4);}
static int mode(long n){return n/200000000%M;}
int c[M*N],s[M*N];char buf[65536],pool[1024][1024];
int main(){int l=socket(AF_INET,SOCK_STREAM,0);struct sockaddr_in a={AF_INET,0,{htonl(0x7f000001)}};socklen_t z=sizeof a;opt(l);bind(l,(void*)&a,z);listen(l,9);getsockname(l,(void*)&a,&z);
 for(int i=0;i<M*N;i++){c[i]=socket(AF_INET,SOCK_STREAM,0);opt(c[i]);connect(c[i],(void*)&a,z);s[i]=accept4(l,0,0,SOCK_NONBLOCK);opt(s[i]);}
 struct epoll_event ev[1024];int p=fork(),ep=epoll_create1(0);
 if(!p){pin(0);static char busy[M*N];for(int i=0;i<M*N;i++){struct epoll_event e={EPOLLIN|EPOLLET,{.u32=i}};epoll_ctl(ep,1,c[i],&e);}
  long next=t(1);for(;;){usleep(250);long n=t(1);for(;next<n;next+=58800){int i=mode(n)*N+rand()%N;if(!busy[i]){busy[i]=1;send(c[i],buf,340,0);}}
   int k=epoll_wait(ep,ev,1024,0);while(k--){int i=ev[k].data.u32;recv(c[i],buf,65536,0);busy[i]=0;}}}
 pin(1);struct io_uring r;if(io_uring_queue_init(2048,&r,IORING_SETUP_SINGLE_ISSUER|IORING_SETUP_DEFER_TASKRUN)){puts("no ring");kill(p,9);return 1;}io_uring_register_files(&r,s,M*N);
 struct io_uring_buf_ring*br=aligned_alloc(4096,16384);memset(br,0,16384);struct io_uring_buf_reg g={(long)br,1024,0};io_uring_register_buf_ring(&r,&g,0);for(int i=0;i<1024;i++)io_uring_buf_ring_add(br,pool[i],1024,i,1023,i);io_uring_buf_ring_advance(br,1024);
 for(int i=0;i<M*N;i++)if(i/N!=2){struct epoll_event e={EPOLLIN|(i/N==3?0:EPOLLOUT)|EPOLLET|EPOLLRDHUP,{.u32=i}};epoll_ctl(ep,1,s[i],&e);}
  else{struct io_uring_sqe*q=io_uring_get_sqe(&r);io_uring_prep_recv_multishot(q,i,0,0,0);q->flags|=IOSQE_FIXED_FILE|IOSQE_BUFFER_SELECT;q->buf_group=0;q->user_data=i;io_uring_submit(&r);}
 long cpu[M]={},cnt[M]={},end=t(1)+16000000000L,pc=t(3);int held[2][4096],h[2]={},pass=0;
 for(long n;(n=t(1))<end;pass++){usleep(700);int m=mode(n),edge=n%200000000<20000000,b=pass/6%2;
  if(m!=2||edge){int k=epoll_wait(ep,ev,1024,0);while(k--){int i=ev[k].data.u32;if(recv(s[i],buf,65536,0)>0)held[b][h[b]++]=i;}}
  if(m==2||edge){io_uring_get_events(&r);struct io_uring_cqe*e;while(!io_uring_peek_cqe(&r,&e)){if(e->flags&IORING_CQE_F_BUFFER){int j=e->flags>>16;io_uring_buf_ring_add(br,pool[j],1024,j,1023,0);io_uring_buf_ring_advance(br,1);held[b][h[b]++]=e->user_data;}io_uring_cqe_seen(&r,e);}}
  if(pass%6==5){for(int j=0;j<h[!b];j++){int i=held[!b][j];if(i/N==0||i/N==3)send(s[i],buf,300,MSG_NOSIGNAL);else{struct io_uring_sqe*q=io_uring_get_sqe(&r);io_uring_prep_send(q,i,buf,300,MSG_NOSIGNAL|MSG_DONTWAIT);q->flags|=IOSQE_FIXED_FILE|IOSQE_CQE_SKIP_SUCCESS;}}io_uring_submit(&r);if(!edge)cnt[m]+=h[!b];h[!b]=0;}
  long x=t(3);if(!edge)cpu[m]+=x-pc;pc=x;}
 kill(p,9);for(int m=0;m<M;m++)printf("%d: %.2f us (%ld)  ",m,cpu[m]/1e3/cnt[m],cnt[m]);puts("");}
